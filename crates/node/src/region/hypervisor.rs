//! Whether this machine is a hypervisor's guest, and so could be restored from a snapshot.

use std::path::Path;

/// What the firmware of a virtual machine says of its vendor or its product.
const FIRMWARES: [&str; 14] = [
    "Alibaba Cloud ECS",
    "Amazon EC2",
    "BHYVE",
    "Cloud Hypervisor",
    "Google Compute Engine",
    "KVM",
    "KubeVirt",
    "OpenStack",
    "Parallels",
    "QEMU",
    "VMware",
    "Virtual",
    "Xen",
    "oVirt",
];

/// Looks under `root`. A machine counts as a guest unless something shows that it is none.
pub(super) fn is_guest(root: &Path) -> bool {
    let read = |path| std::fs::read_to_string(root.join::<&str>(path)).unwrap_or_default();
    let processors = read("proc/cpuinfo");
    // Only x86 has such a flag, and a hypervisor can hide it.
    let flags = processors.lines().find(|line| line.starts_with("flags"));
    let firmware = read("sys/class/dmi/id/sys_vendor") + &read("sys/class/dmi/id/product_name");
    let board = read("proc/device-tree/compatible");
    // No list of firmwares is complete. On ARM, only a kernel that could be a hypervisor itself offers KVM.
    let may_be_host = firmware.contains(".metal") || root.join("sys/class/misc/kvm").exists();
    flags.is_some_and(|flags| flags.split_whitespace().any(|flag| flag == "hypervisor"))
        || FIRMWARES.iter().any(|name| firmware.contains(name)) && !firmware.contains(".metal")
        || board.contains("virt")
        || root.join("proc/device-tree/hypervisor").exists()
        || root.join("sys/hypervisor/type").exists()
        || flags.is_none() && !may_be_host
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_a_guest_if_anything_says_so_or_if_nothing_can_be_seen() {
        let has = |files: &[(&str, &str)]| {
            let root = tempfile::tempdir().unwrap();
            for (path, text) in files {
                std::fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
                std::fs::write(root.path().join(path), text).unwrap();
            }
            is_guest(root.path())
        };
        let plain = ("proc/cpuinfo", "processor\t: 0\nflags\t\t: fpu vmx\n");
        let vendor = |name| ("sys/class/dmi/id/sys_vendor", name);
        let product = |name| ("sys/class/dmi/id/product_name", name);
        assert!(has(&[]));
        assert!(has(&[("proc/cpuinfo", "flags\t\t: fpu hypervisor lahf_lm\n")]));
        assert!(has(&[plain, vendor("QEMU\n")]));
        assert!(has(&[vendor("Amazon EC2\n"), product("m7g.large\n")]));
        assert!(has(&[("proc/device-tree/compatible", "linux,dummy-virt\0")]));
        assert!(has(&[vendor("A Small Cloud\n"), product("Server\n")]));
        assert!(!has(&[vendor("GIGABYTE\n"), ("sys/class/misc/kvm/dev", "10:232\n")]));
        assert!(!has(&[plain]));
        assert!(!has(&[plain, vendor("Dell Inc.\n"), product("PowerEdge R760\n")]));
        assert!(!has(&[vendor("Amazon EC2\n"), product("m7g.metal\n")]));
    }
}
