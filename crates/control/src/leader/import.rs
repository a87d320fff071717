//! Taking over a pool that `keelring upgrade` has converted. Its servers are still claimed, so this needs no mark.

use crate::state::import::{Import, OTHER_RELEASE};
use keelring_protocol::council::{Deposed, decode};
use keelring_protocol::layout::checksum;
use keelring_protocol::map::{ImportPiece, ImportReply};

use super::Leader;

/// The length and the checksum of an import, and as much of it as has arrived.
pub(super) type Pieces = ((u64, u32), Vec<u8>);

impl Leader {
    /// A repeat changes nothing. The next leader has no pieces, and asks for the first again.
    pub(super) async fn import(&self, piece: ImportPiece) -> Result<ImportReply, Deposed> {
        let (whole, mut bytes) = self.pieces.take();
        if whole != piece.whole {
            bytes.clear();
        }
        if piece.offset == bytes.len() as u64 {
            bytes.extend(piece.bytes);
        }
        let len = bytes.len() as u64;
        if len < piece.whole.0 {
            self.pieces.replace((piece.whole, bytes));
            return Ok(Ok(Some(len)));
        }
        let is_whole = (len, checksum([], &bytes)) == piece.whole;
        let Some(import) = decode::<Import>(&bytes).filter(|_| is_whole) else {
            return Ok(Err(OTHER_RELEASE.into()));
        };
        let era = self.era();
        Ok(self.log.decide(|state| state.import(import, &era)).await?.map(|()| None))
    }

    /// Whether any leader has used a server's region. If that now has an earlier format, it is an old copy.
    pub(super) async fn has_met(&self, server: usize) -> Result<bool, Deposed> {
        self.leadership.confirm().await?;
        Ok(self.leadership.state().run(server).is_some())
    }
}
