//! The example in the README. Run `keelring up` first.

fn main() -> keelring::Result<()> {
    let client = keelring::Client::open("pool.toml")?; // one for all the process's threads
    let mut page = client.grab()?; // 4 KiB of remote memory, or a prompt Empty or Busy
    page.write(0, b"spilled rows")?;

    let mut rows = [0; 12];
    page.read(0, &mut rows)?;
    println!("read back: {}", String::from_utf8_lossy(&rows));
    drop(page); // back to the pool, as it would go if this process were killed
    client.close()
}
