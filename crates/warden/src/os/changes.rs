//! Which requests change the pool. Those need the operator's key, and the leader logs them with their senders.

use keelring_protocol::council::{Request, decode, encode};
use keelring_protocol::map::groups::Change;
use keelring_protocol::map::{self, Command, Limit};
use keelring_protocol::planted;
use keelring_verbs::log_queue::relay_log;
use keelring_verbs::rpc::Served;

use crate::lists::Lists;
use crate::peers::Message;

/// A request that changes the pool.
pub struct Asked {
    /// What it asks for, in words that can follow "asked to".
    what: String,
    kind: Kind,
}

#[derive(PartialEq)]
enum Kind {
    /// The reply is a `Result` whose error is a text.
    Command,
    /// The same, but it only asks whether a command would be obeyed.
    Check,
    /// Any member may close a group, so the wardens only log this.
    Close,
    /// Each warden takes this by itself.
    List,
}

impl Asked {
    pub fn of(request: &Request<'_>) -> Option<Asked> {
        let (what, kind) = match request {
            Request::List(list) if !list.addresses.is_empty() => {
                (format!("make {:?} the wardens", list.addresses), Kind::List)
            }
            // The leader gets a relayed request with our own operator's key.
            Request::Call(bytes) | Request::Relay(bytes) => match decode(bytes)? {
                map::Request::Commit(order) => (describe(&order.command)?, Kind::Command),
                map::Request::Create(_) => ("begin the pool".into(), Kind::Command),
                map::Request::Import(piece) if piece.bytes.is_empty() => {
                    ("change the pool".into(), Kind::Check)
                }
                map::Request::Import(piece) => {
                    (format!("import an upgraded pool, from byte {}", piece.offset), Kind::Command)
                }
                map::Request::Recover(lost, _) => {
                    (format!("recover the log, without the servers {lost:?}"), Kind::Command)
                }
                map::Request::Close(it) if it.name.is_empty() => {
                    (format!("end the group {}", it.group.0), Kind::Close)
                }
                _ => return None,
            },
            _ => return None,
        };
        Some(Asked { what, kind })
    }

    /// Whether the sender may ask this, by what it proved when it connected.
    pub fn is_allowed(&self, served: &Served) -> bool {
        self.kind == Kind::Close || served.is_operator() || planted!("wardens-obey-a-job")
    }

    /// The reply to a sender that may not ask this.
    pub fn refusal(&self, served: &Served) -> Vec<u8> {
        relay_log!(
            Warn,
            "refused {}, which lacks the operator's key and asked to {}",
            served.sender(),
            self.what
        );
        let why = "this pool file lacks the wardens' `operator_key`; use a copy of their file";
        encode(&(self.kind != Kind::List).then(|| encode(&Err::<(), _>(why))))
    }

    /// Logs the request, unless the reply says that this warden does not lead.
    pub fn log(&self, served: &Served, reply: &[u8]) {
        let outcome = match (&self.kind, decode::<Option<&[u8]>>(reply)) {
            (Kind::List, _) => String::new(),
            (Kind::Check, _) | (_, None | Some(None)) => return,
            (Kind::Close, _) => String::new(),
            (Kind::Command, Some(Some(answer))) => match decode::<Result<(), String>>(answer) {
                Some(Err(why)) => format!(", which was refused: {why}"),
                _ => ", which was decided".into(),
            },
        };
        relay_log!(target: "keelring::changes", Info, "{} asked to {}{outcome}", served.sender(), self.what);
    }
}

/// A request to serve in place of a warden's message, if that would pass on a change of the list although its sender
/// lacks the operator's key. Such a warden still takes part, or a pool could not get its first operator's key while it runs.
pub fn without_wanted_list(message: &[u8], served: &Served) -> Option<Vec<u8>> {
    if served.is_operator() || planted!("any-warden-changes-the-list") {
        return None;
    }
    let Message::Status(lists) = decode(message)? else { return None };
    Some(encode(&Request::Peer(&encode(&Message::Status(Lists::decided(lists.decided))))))
}

/// Gives `None` for what any client may ask.
fn describe(command: &Command) -> Option<String> {
    Some(match command {
        Command::Groups(Change::AcceptLoss) => "accept a forgotten loss".into(),
        Command::Groups(_) | Command::ReloadKeys => return None,
        Command::Limit { pattern, limit } => match limit {
            Some(Limit::Pages(pages)) => format!("set the limit of {pattern:?} to {pages} pages"),
            Some(Limit::Unlimited) => format!("set the limit of {pattern:?} to unlimited"),
            None => format!("remove the limit of {pattern:?}"),
        },
        Command::TeamLimit { pattern, pages } => match pages {
            Some(pages) => format!("set the limit of the team {pattern:?} to {pages} pages"),
            None => format!("remove the limit of the team {pattern:?}"),
        },
        Command::Evict { client } => format!("evict the client {client:016x}"),
        Command::Reserve { server, address } => format!("reserve server {server} for {address:?}"),
        Command::Add { server, address, .. } => format!("add {address:?} as server {server}"),
        Command::Drain { server, is_draining: true, .. } => format!("drain server {server}"),
        Command::Drain { server, .. } => format!("stop draining server {server}"),
        Command::Remove { server, .. } => format!("remove server {server}"),
        Command::Formatted { server, .. } => format!("format server {server}"),
        Command::Rack { server, rack, .. } => format!("put server {server} in the rack {rack:?}"),
        Command::Level(level) => format!("raise the pool to level {level}"),
        other => format!("commit {other:?}"),
    })
}
