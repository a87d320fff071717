//! Calls from threads that only C programs have. Each failure here ends the process.

use std::ffi::c_int;

use keelring_ffi::*;
use keelring_harness::fixture::Fixture;

use crate::api::*;

unsafe extern "C" {
    safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
    fn feenableexcept(traps: c_int) -> c_int;
}

fn use_pool(client: C) {
    let pages = client.grab(8);
    assert!(client.try_grab().is_err());
    ok(write(pages[0], 7));
    assert_eq!(read(pages[0]), Ok(7));
    pages.into_iter().for_each(|page| ok(keelring_return(page)));
    client.flushed();
}

fn on_a_thread(stack_len: usize, body: fn(&Fixture)) {
    let fixture = pool_of(1, 8);
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().stack_size(stack_len);
        builder.spawn_scoped(scope, || body(&fixture)).unwrap();
    });
}

#[test]
fn a_small_stack_is_enough() {
    on_a_thread(64 << 10, |fixture| use_pool(C::connect(fixture)));
}

#[test]
fn a_program_may_trap_divisions_by_zero() {
    const FE_DIVBYZERO: c_int = if cfg!(target_arch = "x86_64") { 4 } else { 2 };
    on_a_thread(2 << 20, |fixture| {
        let roomy = pool_of(1, 1 << 14);
        unsafe { feenableexcept(FE_DIVBYZERO) };
        // This client has a reserve, and no demand.
        let _idle = C::connect(&roomy);
        use_pool(C::connect(fixture));
    });
}

#[test]
fn no_call_acts_on_a_cancellation() {
    const PTHREAD_CANCEL_DISABLE: c_int = 1;
    on_a_thread(2 << 20, |fixture| {
        let client = C::connect(fixture);
        unsafe { libc::pthread_cancel(libc::pthread_self()) };
        use_pool(client);
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut 0);
    });
}
