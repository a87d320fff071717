//! With the feature `c`: reads `keelring.h`, and links to `libkeelring.so`, as they are installed
//! under `KEELRING_PREFIX`.

fn main() {
    println!("cargo::rerun-if-env-changed=KEELRING_PREFIX");
    #[cfg(feature = "c")]
    {
        let prefix = std::env::var("KEELRING_PREFIX").expect("run `scripts/outsider --via c`");
        let header = format!("{prefix}/include/keelring.h");
        println!("cargo::rerun-if-changed={header}");
        println!("cargo::rustc-link-arg=-L{prefix}/lib");
        println!("cargo::rustc-link-arg=-lkeelring");
        println!("cargo::rustc-link-arg=-Wl,-rpath,{prefix}/lib");
        let builder = bindgen::builder().header(header).prepend_enum_name(false);
        let bindings = builder.allowlist_item("keelring_.*").derive_default(true).generate();
        let file = format!("{}/keelring.rs", std::env::var("OUT_DIR").unwrap());
        bindings.expect("keelring.h is not valid C").write_to_file(file).unwrap();
    }
}
