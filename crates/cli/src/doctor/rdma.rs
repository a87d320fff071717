//! `keelring doctor --rdma`: what the protocol assumes of real devices, tried out.

use std::time::Duration;

use bytesize::ByteSize;
use keelring::admin::Preflight;

use super::Report;

/// A session ends after a second of silence, so a device must try again well before that.
const TIMEOUT_MAX: Duration = Duration::from_millis(700);

/// A node begins to revoke a session at least this long before the session is overdue.
const REVOKE_MAX: Duration = Duration::from_millis(25);

/// A session takes about a dozen calls into the drivers, of half a millisecond each.
const CONNECT_MAX: Duration = Duration::from_millis(50);

/// For longer than this, a thread does not poll but sleeps.
const PAGE_READ_MAX: Duration = Duration::from_micros(20);

const HUGE_PAGE_MIN: ByteSize = ByteSize::mib(2);

/// What a busy client has on one server, and how many old ones a node keeps.
const PAIRS_PER_CLIENT: u64 = 12;
const OLD_PAIRS: u64 = 8192;

impl Report {
    pub(super) fn judge_queue_pairs(&mut self, pairs_max: u64, seats: u64) {
        if pairs_max > 0 {
            let clients = pairs_max.saturating_sub(OLD_PAIRS) / PAIRS_PER_CLIENT;
            self.check(
                clients >= seats,
                format!("its queue pairs suffice for about {clients} clients, and it has {seats} seats"),
                "further clients will wait; spread them over more servers, or lower Options::channels",
            );
        }
    }

    pub(super) fn judge_devices(&mut self, found: &Preflight) {
        let Preflight { connect, revoke, page_read, reordered_writes, .. } = *found;
        self.check(true, format!("is reached through {}", found.device), "");
        if !found.node_device.is_empty() {
            let (device, pairs) = (&found.node_device, found.node_queue_pairs_max);
            self.check(true, format!("serves through {device}, which has {pairs} queue pairs"), "");
        }
        for (holds, promise, breach) in [
            (
                found.are_atomics_exact,
                "contending atomics count exactly",
                "contending atomics lost updates".into(),
            ),
            (
                reordered_writes == 0,
                "no atomic overtook a WRITE",
                format!("{reordered_writes} atomics overtook a WRITE; turn relaxed ordering off"),
            ),
            (
                found.is_revocation_enforced,
                "a revoked queue pair takes no WRITE",
                "a revoked queue pair took a WRITE".into(),
            ),
        ] {
            match holds {
                true => self.check(true, promise.into(), ""),
                false => self.fail(format!("{breach}: a pool on these devices is not safe")),
            }
        }
        self.check(
            page_read < PAGE_READ_MAX,
            format!("reading a page takes {page_read:.1?}"),
            "a NIC takes a few microseconds; compare with `ib_read_lat -s 4096`",
        );
        self.check(
            connect < CONNECT_MAX,
            format!("opening a session takes {connect:.1?}"),
            "a large fleet will be slow to come back after a restart; check both drivers' logs",
        );
        self.check(
            revoke < REVOKE_MAX,
            format!("revoking a queue pair takes {revoke:.1?}"),
            "each frozen client will hold up the others briefly; check the server's load",
        );
        self.check(
            found.timeout.is_some_and(|timeout| timeout < TIMEOUT_MAX),
            match found.timeout {
                Some(timeout) => format!("a lost packet stalls its queue for {timeout:.0?}"),
                None => "a lost packet stalls its queue for many seconds".into(),
            },
            "one lost packet will end a session; lower `timeout` in the pool file's [rdma] table",
        );
        self.check(
            ByteSize(found.page_len) >= HUGE_PAGE_MIN,
            format!("its region lies on pages of {}", ByteSize(found.page_len)),
            "the NIC's translation cache will miss; use a hugetlbfs, or a tmpfs with huge=always",
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seats_beyond_the_queue_pairs_are_warned_of() {
        for (pairs_max, seats, warns) in
            [(262_144, 10_240, false), (65_535, 10_240, true), (0, 10_240, false)]
        {
            let mut report = Report::new(String::new());
            report.judge_queue_pairs(pairs_max, seats);
            assert_eq!(report.text.contains("WARN"), warns, "{}", report.text);
        }
    }

    #[test]
    fn unsafe_devices_fail_and_slow_ones_are_warned_of() {
        let count_findings = |change: fn(&mut Preflight)| {
            let mut found = Preflight::default();
            (found.are_atomics_exact, found.is_revocation_enforced) = (true, true);
            (found.timeout, found.page_len) = (Some(Duration::from_millis(537)), 2 << 20);
            change(&mut found);
            let mut report = Report::new(String::new());
            report.judge_devices(&found);
            (report.failures, report.text.matches("WARN").count())
        };
        assert_eq!(count_findings(|_| ()), (0, 0));
        assert_eq!(count_findings(|found| found.are_atomics_exact = false), (1, 0));
        assert_eq!(count_findings(|found| found.reordered_writes = 1), (1, 0));
        assert_eq!(count_findings(|found| found.is_revocation_enforced = false), (1, 0));
        assert_eq!(count_findings(|found| found.timeout = None), (0, 1));
        assert_eq!(count_findings(|found| found.page_len = 4096), (0, 1));
    }
}
