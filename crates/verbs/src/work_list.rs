//! Verbs that are posted together, and what comes back.

/// The most verbs in one work list.
pub const WORK_LIST_VERBS_MAX: usize = 4096;

/// The most bytes that one work list may write, and the most that it may get back.
pub const WORK_LIST_BYTES_MAX: usize = 2 << 20;

/// What a verb does at its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// Fetches bytes.
    Read {
        /// How many.
        len: u32,
    },
    /// Stores the next bytes of the work list's payload.
    Write {
        /// How many.
        len: u32,
    },
    /// Replaces an aligned word if it has the expected value, and fetches the old value.
    Cas {
        /// The value that the word must have.
        expect: u64,
        /// The value that the word gets if the CAS wins.
        swap: u64,
    },
    /// Adds to an aligned word, wrapping, and fetches the old value.
    Faa {
        /// The addend.
        add: u64,
    },
}

impl Op {
    /// Whether this is a CAS or an FAA.
    pub fn is_atomic(self) -> bool {
        matches!(self, Op::Cas { .. } | Op::Faa { .. })
    }

    /// How many bytes this adds to the work list's replies.
    pub fn reply_len(self) -> usize {
        match self {
            Op::Read { len } => len as usize,
            Op::Write { .. } => 0,
            Op::Cas { .. } | Op::Faa { .. } => 8,
        }
    }
}

/// One verb of a work list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verb {
    /// A byte offset into the node's region.
    pub address: u64,
    /// What happens there.
    pub op: Op,
    /// Whether the verb waits for the session's earlier READs and atomics.
    pub fenced: bool,
}

/// Where a READ's bytes will be in the [`Replies`].
#[derive(Clone, Copy, Debug)]
pub struct Bytes {
    start: usize,
    len: usize,
}

/// Where a fetched word will be in the [`Replies`].
#[derive(Clone, Copy, Debug)]
pub struct Word(usize);

/// How urgent a list of READs is, when a client has more of them than its link can carry at once.
/// Transports ignore this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Priority {
    /// The list never waits.
    #[default]
    Immediate,
    /// A step of a seat or of a command, each of which takes one step at a time.
    Own,
    /// The recovery of a dead client's pages, which has a deadline.
    Recovery,
    /// A periodic look at other clients' leases.
    Scan,
    /// The upkeep of groups.
    Upkeep,
    /// A search that can fill any link.
    Search,
    /// A call of the application.
    Call,
}

/// A step's label, and its priority. A bare label has [`Priority::Own`].
#[derive(Clone, Copy, Debug)]
pub struct Step(pub &'static str, pub Priority);

impl From<&'static str> for Step {
    fn from(label: &'static str) -> Step {
        Step(label, Priority::Own)
    }
}

/// Verbs that are posted together and cost one round trip.
#[derive(Clone, Debug, Default)]
pub struct WorkList {
    verbs: Vec<Verb>,
    payload: Vec<u8>,
    reply_len: usize,
    fence_next: bool,
    labels: Vec<&'static str>,
    priority: Priority,
}

impl WorkList {
    /// An empty work list.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty work list that has a [label](Self::label).
    pub fn labelled(step: impl Into<Step>) -> Self {
        let Step(label, priority) = step.into();
        Self { labels: vec![label], priority, ..Self::default() }
    }

    /// Adds a READ.
    pub fn read(&mut self, address: u64, len: usize) -> Bytes {
        Bytes { start: self.push(address, Op::Read { len: narrow(len) }), len }
    }

    /// Adds a READ for each address and length. Their bytes follow each other in the replies.
    pub fn read_all(&mut self, reads: impl IntoIterator<Item = (u64, usize)>) -> Bytes {
        let start = self.reply_len;
        reads.into_iter().for_each(|(address, len)| _ = self.read(address, len));
        Bytes { start, len: self.reply_len - start }
    }

    /// Adds a READ of one word.
    pub fn read_word(&mut self, address: u64) -> Word {
        Word(self.push(address, Op::Read { len: 8 }))
    }

    /// Adds the verbs of a list that only READs. The bytes that they fetch are that list's replies.
    pub fn append_reads(&mut self, reads: &WorkList) -> Bytes {
        assert!(reads.verbs.iter().all(|verb| matches!(verb.op, Op::Read { .. })));
        let start = self.reply_len;
        self.verbs.extend_from_slice(&reads.verbs);
        self.reply_len += reads.reply_len;
        Bytes { start, len: reads.reply_len }
    }

    /// Adds a WRITE.
    pub fn write(&mut self, address: u64, bytes: &[u8]) {
        self.write_with(address, |payload| payload.extend_from_slice(bytes));
    }

    /// Adds a WRITE of the bytes that `append` adds to the payload.
    pub fn write_with(&mut self, address: u64, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.payload.len();
        append(&mut self.payload);
        self.push(address, Op::Write { len: narrow(self.payload[start..].len()) });
    }

    /// Adds a WRITE of the next `len` of these bytes at each address, until none is left. A list's first bytes are not copied.
    ///
    /// # Panics
    ///
    /// The addresses run out first.
    pub fn write_all(
        &mut self,
        addresses: impl IntoIterator<Item = u64>,
        len: usize,
        bytes: Vec<u8>,
    ) {
        let mut addresses = addresses.into_iter();
        for piece in bytes.chunks(len) {
            let address = addresses.next().expect("each piece has an address");
            self.push(address, Op::Write { len: narrow(piece.len()) });
        }
        if self.payload.is_empty() { self.payload = bytes } else { self.payload.extend(bytes) }
    }

    /// Makes room for WRITEs of so many more bytes.
    pub fn reserve(&mut self, len: usize) {
        self.payload.reserve_exact(len);
    }

    /// Adds a CAS. It won if the fetched word equals `expect`.
    pub fn cas(&mut self, address: u64, expect: u64, swap: u64) -> Word {
        Word(self.push(address, Op::Cas { expect, swap }))
    }

    /// Adds an FAA.
    pub fn faa(&mut self, address: u64, add: u64) -> Word {
        Word(self.push(address, Op::Faa { add }))
    }

    /// Makes the next verb wait for the READs and atomics before it.
    pub fn fence(&mut self) {
        self.fence_next = true;
    }

    /// Names a step that this work list performs, for traces and fault injection. Labels are not
    /// sent. The list gets that step's priority.
    pub fn label(&mut self, step: impl Into<Step>) {
        let Step(label, priority) = step.into();
        self.priority = priority;
        if !self.labels.contains(&label) {
            self.labels.push(label);
        }
    }

    /// The priority of the step that was named last.
    pub fn priority(&self) -> Priority {
        self.priority
    }

    /// The steps that this work list performs.
    pub fn labels(&self) -> &[&'static str] {
        &self.labels
    }

    /// The verbs, in the order of posting.
    pub fn verbs(&self) -> &[Verb] {
        &self.verbs
    }

    /// The bytes of all WRITEs, one after another.
    pub fn payload(&self) -> &[u8] {
        &self.payload
    }

    /// How long the replies will be.
    pub fn reply_len(&self) -> usize {
        self.reply_len
    }

    /// Whether the work list has no verbs.
    pub fn is_empty(&self) -> bool {
        self.verbs.is_empty()
    }

    fn push(&mut self, address: u64, op: Op) -> usize {
        // Most work lists then allocate once.
        self.verbs.reserve(if self.verbs.is_empty() { 24 } else { 1 });
        self.verbs.push(Verb { address, op, fenced: std::mem::take(&mut self.fence_next) });
        let start = self.reply_len;
        self.reply_len += op.reply_len();
        start
    }
}

/// A length beyond `u32` is far beyond [`WORK_LIST_BYTES_MAX`], so the work list is refused either
/// way.
fn narrow(len: usize) -> u32 {
    u32::try_from(len).unwrap_or(u32::MAX)
}

/// What a work list's READs and atomics fetched, one after another. A transport hands over exactly
/// [`WorkList::reply_len`] bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replies(pub Vec<u8>);

impl Replies {
    /// Replies that consist of these bytes.
    pub fn copied(bytes: &[u8]) -> Replies {
        Replies(bytes.to_vec())
    }

    /// The bytes that a READ fetched.
    pub fn bytes(&self, read: Bytes) -> &[u8] {
        &self.0[read.start..read.start + read.len]
    }

    /// The bytes that a READ fetched, as words.
    pub fn words(&self, read: Bytes) -> impl ExactSizeIterator<Item = u64> + '_ {
        self.bytes(read).as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
    }

    /// The word that a READ or an atomic fetched.
    pub fn word(&self, word: Word) -> u64 {
        u64::from_le_bytes(*self.0[word.0..].first_chunk().expect("replies match their work list"))
    }
}
