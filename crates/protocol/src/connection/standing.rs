//! What a session knows of its server's standing in the pool: the format, the settings, and whether
//! the node has caught up.

use std::cell::Cell;

use keelring_verbs::WorkList;

use super::Connection;
use crate::base::notify::Notify;
use crate::base::timing::with_drift;
use crate::layout::{CaughtUpWord, FORMAT_WORD, FormatWord, Header, SettingsWord};
use crate::{Branch, Fault, Unusable};

pub struct Standing {
    /// The [`Header::revision`] of the server's format.
    pub format_revision: u64,
    /// See [`Header::earlier_formats`].
    pub earlier_formats: Vec<u16>,
    /// The [`Header::history`] of the server's format.
    pub history: u64,
    format_word: Cell<FormatWord>,
    settings_word: Cell<SettingsWord>,
    /// Is notified when a READ finds that the settings word has changed.
    pub settings_changed: Notify,
    /// The words with the required level and the level in use, as last read.
    pub level_words: Cell<[u64; 2]>,
    /// The incarnation of the node that last caught up, as last read.
    pub caught_up: Cell<Option<u64>>,
    /// The same word, but this goes on following it once the node has caught up.
    pub last_stamp: Cell<u64>,
}

impl Standing {
    pub(super) fn new(header: &Header) -> Standing {
        Standing {
            format_revision: header.revision,
            earlier_formats: header.earlier_formats.into(),
            history: header.history,
            format_word: Cell::new(FormatWord(header.format_id)),
            settings_word: Cell::default(),
            settings_changed: Notify::default(),
            level_words: Cell::default(),
            caught_up: Cell::new(None),
            last_stamp: Cell::default(),
        }
    }
}

impl Connection {
    /// Hears of a READ of the format word and the settings word.
    pub(super) fn see_standing(
        &self,
        format_word: u64,
        settings_word: u64,
    ) -> Result<(), Unusable> {
        self.standing.format_word.set(FormatWord(format_word));
        FormatWord(format_word).admits(self.layout.format_id)?;
        let settings_word = SettingsWord::from_word(settings_word);
        if self.standing.settings_word.replace(settings_word) != settings_word {
            self.standing.settings_changed.notify();
        }
        Ok(())
    }

    /// Hears of a READ of the [`CaughtUpWord`].
    pub(super) fn see_caught_up(&self, word: u64) {
        self.standing.last_stamp.set(word);
        if !self.has_caught_up() {
            self.standing.caught_up.set(Some(word));
        }
    }

    /// Calls off the review of a formatter, if the last READ of the counters showed one. A joiner
    /// must do so, because that formatter may have read the seats before the joiner took one.
    pub(crate) async fn call_off_format(&self) -> Result<(), Fault> {
        let (FormatWord(seen), format_id) =
            (self.standing.format_word.get(), self.layout.format_id);
        if seen != format_id {
            self.took(Branch::FormatCalledOff);
            let mut work = WorkList::labelled("format.call_off");
            let found = work.cas(FORMAT_WORD, seen, format_id);
            // A later review will see our seat.
            FormatWord(self.post(work).await?.word(found)).admits(format_id)?;
        }
        Ok(())
    }

    /// Makes everybody refuse a server whose memory has gone back in time, and gives that refusal.
    pub(crate) async fn poison(&self) -> Result<Fault, Fault> {
        self.took(Branch::Poisoned);
        self.call_off_format().await?;
        let mut work = WorkList::labelled("condemn");
        work.cas(FORMAT_WORD, self.layout.format_id, FormatWord::POISONED.0);
        self.post(work).await?;
        Ok(Unusable::Poisoned.into())
    }

    /// The settings word, as last read.
    pub fn settings_word(&self) -> SettingsWord {
        self.standing.settings_word.get()
    }

    /// Whether the node has caught up with the pool since its process last started. If not, the
    /// server may have been removed meanwhile.
    pub fn has_caught_up(&self) -> bool {
        let incarnation = self.session.server_hello().incarnation;
        self.standing.caught_up.get().is_some_and(|word| CaughtUpWord(word).is_for(incarnation))
    }

    /// Whether any run of the node has caught up since the format. If none has, nobody has used the format.
    pub fn was_ever_stamped(&self) -> bool {
        self.standing.caught_up.get().is_some_and(|word| CaughtUpWord(word) != CaughtUpWord::NEVER)
    }

    /// The word which says that the node has caught up just now.
    pub(crate) fn caught_up_now(&self) -> CaughtUpWord {
        let hello = self.session.server_hello();
        let elapsed = self.now() - self.dialled_at.get().unwrap_or(self.opened_at);
        CaughtUpWord::new(hello.incarnation, hello.uptime + with_drift(elapsed))
    }
}
