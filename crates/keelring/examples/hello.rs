//! The example in the README. Run `keelring up` first.

fn main() -> keelring::Result<()> {
    let client = keelring::Client::open("pool.toml")?; // all of a process's threads share it
    let mut page = client.grab()?; // 4 KiB of remote memory, or an error within 5 ms
    page.write(0, b"spilled rows")?;

    let mut rows = [0; 12];
    page.read(0, &mut rows)?;
    println!("read back: {}", String::from_utf8_lossy(&rows));
    drop(page); // returns the page; so would the death of this process
    client.close()
}
