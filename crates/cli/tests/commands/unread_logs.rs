//! Services whose output goes to a pipe that nobody reads.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Read, Write};
use std::net::TcpStream;

use keelring_harness::Process;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Holder, TIMEOUT, cluster, command, eventually, spec, succeeds};

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

fn start_unread(mut service: std::process::Command) -> (Process, PipeReader) {
    let (reader, writer) = full_pipe();
    service.stdout(writer.try_clone().unwrap()).stderr(writer);
    (Process::spawn(service).unwrap(), reader)
}

#[test]
fn a_node_serves_and_stops_although_its_log_is_not_read() {
    let mut cluster = cluster(&spec(1));
    let (file, size) = (cluster.pool_file(), spec(1).geometry().region_len());
    cluster.kill(0);
    let line = format!("memnode --server 0 --size {size} --region {}", cluster.region(0).display());
    let (mut node, _unread) = start_unread(command(&file, &line));
    let mut stray = eventually(|| TcpStream::connect(&cluster.pool().servers[0]).ok());
    stray.set_read_timeout(Some(TIMEOUT)).unwrap();
    stray.write_all(&b"GET / HTTP/1.1\r\n".repeat(20)).unwrap();
    _ = stray.read_to_end(&mut Vec::new());
    succeeds(&file, "status");
    kill_process(Pid::from_child(node.child()), Signal::TERM).unwrap();
    assert!(eventually(|| node.exited()).success());
}

#[test]
fn a_warden_goes_on_reclaiming_and_its_lines_wait_for_their_reader() {
    let cluster = cluster(&spec(1));
    let (_warden, log) = start_unread(command(&cluster.pool_file(), "warden"));
    for name in ["first", "second"] {
        let holder = Holder::new(cluster.pool(), name, 8);
        holder.freeze();
        eventually(|| (!succeeds(&cluster.pool_file(), "status").contains(name)).then_some(()));
    }
    assert!(BufReader::new(log).lines().any(|line| line.unwrap().contains("second")));
}

#[test]
fn a_start_that_fails_ends_although_its_error_is_not_read() {
    let (mut warden, _unread) = start_unread(command("/no/pool.toml".as_ref(), "warden"));
    assert_eq!(eventually(|| warden.exited()).code(), Some(1));
}
