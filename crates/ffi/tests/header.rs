//! The header that is checked in is the one that the code generates.

#[test]
fn the_header_has_not_drifted() {
    let folder = env!("CARGO_MANIFEST_DIR");
    let config = cbindgen::Config::from_root_or_default(folder);
    let builder = cbindgen::Builder::new().with_config(config);
    let mut generated = Vec::new();
    builder.with_src(format!("{folder}/src/lib.rs")).generate().unwrap().write(&mut generated);

    let path = format!("{folder}/include/keelring.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        std::fs::write(&path, &generated).unwrap();
    }
    let is_current = std::fs::read(&path).unwrap() == generated;
    assert!(is_current, "run `UPDATE_HEADER=1 cargo test -p keelring-ffi header`");
}
