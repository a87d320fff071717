//! Groups and parcels.

use std::ffi::c_void;
use std::ptr::{null, null_mut};

use keelring_ffi::Status::*;
use keelring_ffi::*;
use keelring_harness::fixture::eventually;

use crate::api::{C, governed_pool_of, ok, read, write};

unsafe extern "C" fn collect(
    to: *mut c_void,
    key: *const c_void,
    len: usize,
    at: *const ParcelRef,
) {
    unsafe {
        let key = std::slice::from_raw_parts(key.cast::<u8>(), len).to_vec();
        (*to.cast::<Vec<(Vec<u8>, ParcelRef)>>()).push((key, *at));
    }
}

#[test]
fn parcels_are_sealed_in_three_ways_and_read_by_another_client() {
    let fixture = governed_pool_of(2, 1_000);
    let (writer, reader) = (C::connect(&fixture), C::connect(&fixture));
    let (mut group, mut begun, mut opened) = (null_mut(), null_mut(), null_mut());
    let [mut a, mut b, mut c] = [ParcelRef::default(); 3];
    let (rows, mut copy) = (b"rows".as_ptr().cast(), [0u8; 4]);
    let key = |key: &'static [u8; 1]| key.as_ptr().cast();
    unsafe {
        assert_eq!(keelring_join_group(writer.0, c"".as_ptr(), 0, &mut group), KEELRING_INVALID);
        ok(keelring_join_group(writer.0, c"job".as_ptr(), 3_600_000_000, &mut group));
        ok(keelring_put_parcel(group, key(b"a"), 1, rows, 4, &mut a));
        ok(keelring_begin_parcel(group, &mut begun));
        ok(keelring_append_to_parcel(begun, rows, 4));
        ok(keelring_seal_parcel(begun, key(b"b"), 1, &mut b));
        ok(keelring_begin_parcel(group, &mut begun));
        ok(keelring_discard_parcel(begun));

        let page = writer.try_grab().unwrap();
        ok(keelring_write(page, 0, rows, 4));
        let mut seal = |len| keelring_seal_pages(group, key(b"c"), 1, &page, 1, len, &mut c);
        assert_eq!(
            [4_097, 4, 4].map(&mut seal),
            [KEELRING_INVALID, KEELRING_OK, KEELRING_BAD_HANDLE]
        );
        drop(writer);
        assert_eq!(keelring_close_group(group), KEELRING_CLOSED);
        ok(keelring_leave_group(group));

        let (mut listed, mut len) = (Vec::<(Vec<u8>, ParcelRef)>::new(), 0);
        ok(keelring_join_group(reader.0, c"job".as_ptr(), 0, &mut group));
        assert_eq!(keelring_list_parcels(group, None, null_mut()), KEELRING_INVALID);
        ok(keelring_list_parcels(group, Some(collect), (&raw mut listed).cast()));
        assert_eq!(listed, [(b"a".to_vec(), a), (b"b".to_vec(), b), (b"c".to_vec(), c)]);
        let mut surviving = Vec::<(Vec<u8>, ParcelRef)>::new();
        ok(keelring_list_surviving_parcels(group, Some(collect), (&raw mut surviving).cast()));
        assert_eq!(surviving, listed);
        for reference in [a, b, c] {
            copy.fill(0);
            ok(keelring_parcel_len(&reference, &mut len));
            ok(keelring_read_parcel(reader.0, &reference, 0, copy.as_mut_ptr().cast(), 4));
            assert_eq!((len, &copy), (4, b"rows"));
        }

        let into = copy.as_mut_ptr().cast();
        assert_eq!(keelring_read_parcel(reader.0, null(), 0, into, 4), KEELRING_INVALID);
        assert_eq!(keelring_free_parcels(reader.0, &ParcelRef::default(), 1), KEELRING_INVALID);
        ok(keelring_open_parcel(reader.0, &a, &mut opened));
        ok(keelring_read_open_parcel(opened, 1, into, 3));
        assert_eq!(keelring_read_open_parcel(opened, 1, into, 4), KEELRING_INVALID);
        ok(keelring_free_parcels(reader.0, [a, a].as_ptr(), 2));
        assert_eq!(keelring_read_open_parcel(opened, 0, into, 4), KEELRING_GONE);
        ok(keelring_close_parcel(opened));

        ok(keelring_close_group(group));
        assert_eq!(keelring_put_parcel(group, null(), 0, rows, 4, &mut a), KEELRING_GROUP_ENDED);
        ok(keelring_leave_group(group));
    }
    drop(reader);
    fixture.assert_all_free();
}

#[test]
fn a_read_reports_a_lost_lease_once() {
    let fixture = governed_pool_of(1, 1_000);
    let (client, mut group, mut old) = (C::connect(&fixture), null_mut(), ParcelRef::default());
    let mut byte = [1u8];
    unsafe {
        ok(keelring_join_group(client.0, c"job".as_ptr(), 0, &mut group));
        ok(keelring_put_parcel(group, null(), 0, byte.as_ptr().cast(), 1, &mut old));
        fixture.format(0, true).unwrap();
        eventually(|| (client.stats().leases_lost == 1).then_some(()));
        let mut read = || keelring_read_parcel(client.0, &old, 0, byte.as_mut_ptr().cast(), 1);
        assert_eq!([read(), read()], [KEELRING_LEASE_LOST, KEELRING_GONE]);
        ok(keelring_leave_group(group));
    }
}

/// Every call that takes several handles, with one of another client last.
#[test]
fn a_call_with_another_clients_handle_changes_nothing() {
    let fixture = governed_pool_of(1, 1_000);
    let (ours, theirs) = (C::connect(&fixture), C::connect(&fixture));
    let pages = [ours.grab(1)[0], theirs.grab(1)[0]];
    pages.iter().for_each(|&page| ok(write(page, 1)));
    let (mut group, mut queue, mut sealed) = (null_mut(), null_mut(), ParcelRef::default());
    let mut bytes = [2u8; 2 * KEELRING_PAGE_SIZE];
    let (buffer, handles, wait) = (bytes.as_mut_ptr().cast(), pages.as_ptr(), 1_000_000);
    let ranges = pages.map(|page| Range { page, offset: 0, buffer, len: 8 });
    unsafe {
        ok(keelring_join_group(ours.0, c"job".as_ptr(), 0, &mut group));
        ok(keelring_queue_open(&mut queue));
        let statuses = [
            keelring_seal_pages(group, null(), 0, handles, 2, 8_192, &mut sealed),
            keelring_return_confirmed(ours.0, wait, handles, 2),
            keelring_write_pages(ours.0, handles, 2, buffer),
            keelring_read_pages(ours.0, handles, 2, buffer),
            keelring_write_ranges(ours.0, wait, ranges.as_ptr(), 2),
            keelring_read_ranges(ours.0, wait, ranges.as_ptr(), 2),
            keelring_submit_write(ours.0, queue, wait, ranges.as_ptr(), 2, null_mut()),
            keelring_submit_read(ours.0, queue, wait, ranges.as_ptr(), 2, null_mut()),
        ];
        assert_eq!(statuses, [KEELRING_BAD_HANDLE; _]);

        // A range that is bad only in its bounds refuses the whole write too.
        let ranges = [ranges[0], Range { offset: 4_090, ..ranges[0] }];
        assert_eq!(keelring_write_ranges(ours.0, wait, ranges.as_ptr(), 2), KEELRING_INVALID);
        ok(keelring_queue_close(queue));
        ok(keelring_leave_group(group));
    }
    assert_eq!((pages.map(read), bytes), ([Ok(1); 2], [2; _]));
    pages.into_iter().for_each(|page| ok(keelring_return(page)));
}

#[test]
fn options_keep_a_parcel_on_one_server() {
    let fixture = governed_pool_of(2, 1_000);
    let (client, rows) = (C::connect(&fixture), vec![7u8; 600 * 4096]);
    let (mut group, mut begun, mut servers) = (null_mut(), null_mut(), [9; 2]);
    let (mut options, mut reference) = (StoreOptions::default(), ParcelRef::default());
    let (from, len) = (rows.as_ptr().cast(), rows.len());
    unsafe {
        ok(keelring_default_store_options(&mut options));
        (options.one_server, options.full_wait_us) = (1, 0);
        ok(keelring_join_group(client.0, c"job".as_ptr(), 0, &mut group));
        ok(keelring_begin_parcel_with(group, &options, &mut begun));
        ok(keelring_append_to_parcel(begun, from, len));
        ok(keelring_seal_parcel(begun, null(), 0, &mut reference));
        ok(keelring_parcel_server(&reference, &mut servers[0]));
        ok(keelring_put_parcel_with(group, &options, null(), 0, from, len, &mut reference));
        ok(keelring_parcel_server(&reference, &mut servers[1]));
        assert!(servers == [0, 1] || servers == [1, 0]);
        let third = keelring_put_parcel_with(group, &options, null(), 0, from, len, &mut reference);
        assert_eq!(third, KEELRING_TOO_FEW);
        ok(keelring_leave_group(group));
    }
}

#[test]
fn two_copies_outlive_a_server_and_older_options_mean_one() {
    let mut fixture = governed_pool_of(2, 1_000);
    let (client, mut group, mut read) = (C::connect(&fixture), null_mut(), [0u8; 4]);
    let put = |group, size, copies| {
        let (options, mut made) =
            (StoreOptions { size, copies, ..Default::default() }, ParcelRef::default());
        let from = b"rows".as_ptr().cast();
        (unsafe { keelring_put_parcel_with(group, &options, null(), 0, from, 4, &mut made) }, made)
    };
    ok(unsafe { keelring_join_group(client.0, c"job".as_ptr(), 0, &mut group) });
    for (size, asked, copies) in [(32, 2, 1), (40, 0, 1), (40, 2, 2)] {
        let reference = keelring::ParcelRef::from_bytes(&put(group, size, asked).1.bytes);
        assert_eq!(reference.unwrap().copies(), copies);
    }
    assert_eq!([3, 258].map(|copies| put(group, 40, copies).0), [KEELRING_INVALID; 2]);
    let (reference, mut server) = (put(group, 40, 2).1, 9);
    unsafe {
        ok(keelring_parcel_server(&reference, &mut server));
        fixture.stop(server as usize);
        ok(keelring_read_parcel(client.0, &reference, 0, read.as_mut_ptr().cast(), 4));
        fixture.restart(server as usize);
        ok(put(group, 40, 2).0);
        ok(keelring_leave_group(group));
    }
    assert_eq!(&read, b"rows");
}

#[test]
fn many_parcels_are_opened_and_read_together_and_each_has_its_own_code() {
    let fixture = governed_pool_of(2, 1_000);
    let (client, mut group) = (C::connect(&fixture), null_mut());
    let (mut references, mut statuses) = ([ParcelRef::default(); 3], [KEELRING_OK; 3]);
    let (mut parcels, mut copies) = ([null_mut(); 3], [[1u8; 2]; 3]);
    unsafe {
        ok(keelring_join_group(client.0, c"job".as_ptr(), 0, &mut group));
        for (rows, reference) in [b"aabb", b"ccdd", b"eeff"].iter().zip(&mut references) {
            ok(keelring_put_parcel(group, null(), 0, rows.as_ptr().cast(), 4, reference));
        }
        ok(keelring_free_parcels(client.0, &references[1], 1));
        let (first, codes) = (references.as_ptr(), statuses.as_mut_ptr());
        let status = keelring_open_parcels(client.0, first, 3, parcels.as_mut_ptr(), codes);
        assert_eq!((status, statuses), (KEELRING_GONE, [KEELRING_OK, KEELRING_GONE, KEELRING_OK]));
        ok(keelring_close_parcel(std::mem::take(&mut parcels[2])));

        let mut reads: Vec<_> = (copies.iter_mut().zip(references).zip(parcels))
            .map(|((copy, reference), parcel)| ParcelRead {
                reference,
                parcel,
                offset: 2,
                into: copy.as_mut_ptr().cast(),
                len: 2,
            })
            .collect();
        let status = keelring_read_parcels(client.0, reads.as_ptr(), 3, statuses.as_mut_ptr());
        assert_eq!((status, statuses), (KEELRING_GONE, [KEELRING_OK, KEELRING_GONE, KEELRING_OK]));
        assert_eq!(copies, [*b"bb", [1; 2], *b"ff"]);
        reads[2].reference = ParcelRef::default();
        let status = keelring_read_parcels(client.0, reads.as_ptr(), 3, statuses.as_mut_ptr());
        assert_eq!((status, statuses), (KEELRING_INVALID, [KEELRING_INVALID; 3]));
        ok(keelring_close_parcel(parcels[0]));
        ok(keelring_leave_group(group));
    }
}
