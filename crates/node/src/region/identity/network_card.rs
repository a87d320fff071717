//! Tells clones of one image apart. They may share every name, but no network lets them share a card's address.

use std::fs;
use std::path::Path;

/// The permanent address of the first built-in card under `interfaces`. Cards that are plugged in later come after
/// that one on the bus. A container with a network of its own sees no card.
pub(super) fn first_address(interfaces: &Path) -> Option<String> {
    let card = |interface: fs::DirEntry| {
        let read = |name| fs::read_to_string(interface.path().join(name)).ok();
        let device = interface.path().join("device").canonicalize().ok()?;
        let is_ethernet = read("type")?.trim() == "1";
        let may_change =
            device.to_string_lossy().contains("/usb") || device.join("physfn").exists();
        let own =
            read("address").filter(|_| read("addr_assign_type").is_some_and(|it| it.trim() == "0"));
        let address = read("bonding_slave/perm_hwaddr").or(own)?;
        (is_ethernet && !may_change).then_some((device, address))
    };
    Some(interfaces.read_dir().ok()?.flatten().filter_map(card).min()?.1)
}
