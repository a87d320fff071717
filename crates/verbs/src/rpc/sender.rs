//! What a warden knows of whoever sends it requests.

use std::fmt;
use std::io;
use std::net::IpAddr;

use tokio::io::{AsyncRead, AsyncReadExt};

use crate::handshake::Terms;
use crate::{Key, Keyring, Keys};

/// The process at the other end of a connection. It is shown as `program[pid] at address`.
#[derive(Debug)]
pub struct Sender {
    /// What the process calls itself.
    name: String,
    address: IpAddr,
    /// Its proof of the operator's key, or zeros.
    proof: [u8; 32],
}

impl Sender {
    /// The first bytes that this process sends on a connection.
    pub fn introduction(terms: &Terms, keyring: &Keyring) -> Vec<u8> {
        // During a change, every warden has the old key, and only some may have the new one.
        let Keys { operator, old_operator, .. } = keyring.keys();
        let proof = old_operator.or(operator).map(|key| terms.prove(&key)).unwrap_or_default();
        let program = std::env::args_os().next().unwrap_or_default();
        let program = std::path::Path::new(&program).file_name().unwrap_or_default();
        let name = format!("{:.40}[{}]", program.to_string_lossy(), std::process::id());
        [&proof[..], &[name.len() as u8], name.as_bytes()].concat()
    }

    pub(super) async fn receive(
        mut stream: impl AsyncRead + Unpin,
        address: IpAddr,
    ) -> io::Result<Sender> {
        let mut proof = [0; 32];
        stream.read_exact(&mut proof).await?;
        let mut name = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut name).await?;
        let name = String::from_utf8_lossy(&name).replace(char::is_control, "?");
        Ok(Sender { name, address: address.to_canonical(), proof })
    }

    pub(super) fn is_operator(&self, terms: &Terms, keyring: &Keyring) -> bool {
        let Keys { operator, old_operator, .. } = keyring.keys();
        let is_proved = |key: Key| terms.accepts(&key, &self.proof);
        operator.is_none_or(is_proved) || old_operator.is_some_and(is_proved)
    }
}

impl fmt::Display for Sender {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} at {}", self.name, self.address)
    }
}
