//! What can keep a device from being used, and what to do about it.

use keelring_verbs::ConnectError;

/// Why RDMA cannot be used here.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cargo feature was off.
    #[error(
        "this build has no RDMA transport; install cmake and libclang-dev, and build with \
         `cargo build --release --features rdma`"
    )]
    NotBuilt,
    /// libibverbs could not be loaded.
    #[error("libibverbs is not installed; install rdma-core (on Debian, ibverbs-providers)")]
    NoLibrary,
    /// The machine shows no device.
    #[error(
        "there is no RDMA device; check that `ibv_devices` lists one (it needs the driver, its \
         provider and access to /dev/infiniband), or add a software device with \
         `rdma link add rxe0 type rxe netdev eth0`"
    )]
    NoDevice,
    /// The machine has other devices.
    #[error("there is no RDMA device {name}; choose from {}", present.join(", "))]
    NoSuchDevice {
        /// What was asked for.
        name: String,
        /// What there is.
        present: Vec<String>,
    },
    /// The device has other ports.
    #[error("{0} has no port {1}; `ibv_devinfo` lists its ports")]
    NoSuchPort(String, u8),
    /// The port has other GIDs, or none yet.
    #[error("port {1} of {0} has no such GID; choose an index that `ibv_devinfo -v` lists")]
    NoSuchGid(String, u8),
    /// The port has no link. This may pass.
    #[error("port {1} of {0} is down (see `rdma link`)")]
    PortDown(String, u8),
    /// The device has no CAS or FAA.
    #[error("{0} has no atomics; choose a device whose atomic_cap is not NONE in `ibv_devinfo -v`")]
    NoAtomics(String),
    /// The devices do not count in little-endian.
    #[error(
        "atomics between these two devices are not little-endian; use devices that do them in \
         host order, such as ConnectX-5 or later, on little-endian machines"
    )]
    ByteOrder,
    /// The process may not pin enough.
    #[error(
        "cannot pin {wanted} more bytes under a locked-memory limit of {limit}; raise it with \
         `ulimit -l unlimited`, or LimitMEMLOCK=infinity in a systemd unit"
    )]
    LockedMemory {
        /// The size of the registration that failed.
        wanted: u64,
        /// The limit for all of them together.
        limit: u64,
    },
    /// A call into the library, or a verb, failed. This may pass.
    #[error("{0}")]
    Verbs(String),
    /// The node could not open its region or its socket.
    #[error(transparent)]
    Node(#[from] keelring_node::Error),
}

impl From<Error> for ConnectError {
    fn from(error: Error) -> Self {
        match error {
            Error::PortDown(..) | Error::Verbs(_) => Self::Unreachable(error.to_string()),
            _ => Self::Unsuitable(error.to_string()),
        }
    }
}
