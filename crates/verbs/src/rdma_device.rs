//! The `[rdma]` table of a pool file. Every build can read it, with or without libibverbs.

use serde::{Deserialize, Serialize};

/// Which RDMA device to use, and how its packets travel. Each machine may have its own settings.
///
/// ```
/// let mut device = keelring_verbs::RdmaDevice::default();
/// device.name = Some("mlx5_0".into());
/// device.traffic_class = 106;
/// assert!(device.check().is_ok());
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[non_exhaustive]
pub struct RdmaDevice {
    /// Such as `mlx5_0`. By default it is the device that has the IP address of the session's TCP
    /// stream, or else the first device whose port is up.
    #[serde(rename = "device")]
    pub name: Option<String>,
    /// The device's port, counted from 1.
    pub port: u8,
    /// The entry of the port's GID table. By default it is the RoCE v2 entry for that IP address.
    pub gid_index: Option<u8>,
    /// The IP header's traffic class, which is four times the DSCP plus the two ECN bits.
    pub traffic_class: u8,
    /// The InfiniBand service level, or the VLAN priority on RoCE, from 0 to 15.
    pub service_level: u8,
    /// The traffic class of page contents, if it differs from that of the allocator's verbs.
    pub data_traffic_class: Option<u8>,
    /// The service level of page contents, if it differs from that of the allocator's verbs.
    pub data_service_level: Option<u8>,
    /// The entry of the port's table of partition keys.
    pub pkey_index: u16,
    /// The largest packet in bytes. By default it is the smaller of the two ports' MTUs.
    pub mtu: Option<u16>,
    /// A lost packet is sent again after 4.096 us times two to this power. The default of 15 asks
    /// for 134 ms, which a ConnectX makes 537 ms.
    pub timeout: u8,
    /// Whether a memory node leaves its region unpinned, and lets the device page it in on demand.
    /// That suits trials with a region that is larger than the machine's memory.
    pub on_demand: bool,
}

impl Default for RdmaDevice {
    fn default() -> Self {
        Self {
            name: None,
            port: 1,
            gid_index: None,
            traffic_class: 0,
            service_level: 0,
            data_traffic_class: None,
            data_service_level: None,
            pkey_index: 0,
            mtu: None,
            timeout: 15,
            on_demand: false,
        }
    }
}

impl RdmaDevice {
    /// What a build without the RDMA transport says when it is asked to use a device.
    pub const NOT_BUILT: &str = "this build has no RDMA transport; install cmake and libclang-dev, \
                                 and build with `cargo build --release --features rdma`";

    /// Checks what can be checked without a device.
    ///
    /// # Errors
    ///
    /// The text names the setting that is wrong, and its allowed values.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.service_level.max(self.data_service_level.unwrap_or(0)) > 15 {
            Err("`service_level` and `data_service_level` must be from 0 to 15")
        } else if self.mtu.is_some_and(|mtu| ![256, 512, 1024, 2048, 4096].contains(&mtu)) {
            Err("`mtu` must be 256, 512, 1024, 2048 or 4096")
        } else if !(1..=17).contains(&self.timeout) {
            Err(
                "`timeout` must be from 1 to 17, so that a lost packet is sent again within a second",
            )
        } else {
            Ok(())
        }
    }
}
