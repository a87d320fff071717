//! A node serves only files that nobody else can have opened.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};

use keelring_conformance::{KEY, REGION_LEN};
use keelring_node::{Config, Error, Node};

#[test]
fn a_file_that_is_not_private_is_refused_and_nothing_changes() {
    for name in ["region", "region.witness"] {
        for (mode, owner) in [(0o666, None), (0o640, None), (0o602, None), (0o600, Some(65_534))] {
            let folder = tempfile::tempdir_in("/dev/shm").unwrap();
            let planted = folder.path().join(name);
            fs::write(&planted, "").unwrap();
            fs::set_permissions(&planted, Permissions::from_mode(mode)).unwrap();
            // Only root can give a file away.
            if chown(&planted, owner, None).is_err() {
                continue;
            }
            let config = Config::new(folder.path().join("region"), REGION_LEN, KEY);
            let refusal = Node::start(config).unwrap_err();
            assert!(matches!(refusal, Error::NotPrivate(_)), "{refusal}");
            assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
            let after = planted.metadata().unwrap();
            assert_eq!((after.len(), after.permissions().mode() & 0o777), (0, mode));
        }
    }
}
