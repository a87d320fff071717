//! The methods of the Scala class `Native`. An error or a panic becomes a `RuntimeException`.

mod session;

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use jni::errors::ThrowRuntimeExAndDefault;
use jni::objects::{JByteArray, JIntArray, JLongArray, JObject, JObjectArray, JString};
use jni::{Env, EnvUnowned};
use keelring::ParcelRef;
use session::{Range, Session, Settings};

/// Java has a number in place of a pointer, so a task that outlives its executor gets an error.
static SESSIONS: Mutex<BTreeMap<i64, Arc<Session>>> = Mutex::new(BTreeMap::new());

fn session(id: i64) -> Result<Arc<Session>> {
    SESSIONS.lock().unwrap().get(&id).cloned().context("Spark has stopped")
}

fn run<'a, T: Default>(mut env: EnvUnowned<'a>, work: impl FnOnce(&mut Env<'a>) -> Result<T>) -> T {
    env.with_env(|env| {
        work(env).or_else(|error| env.throw(format!("{error:#}")).map(|()| T::default()))
    })
    .resolve::<ThrowRuntimeExAndDefault>()
}

fn references(env: &Env, bytes: &JByteArray) -> Result<Vec<ParcelRef>> {
    let bytes = env.convert_byte_array(bytes)?;
    Ok(bytes.chunks(ParcelRef::LEN).map(ParcelRef::from_bytes).collect::<Result<_, _>>()?)
}

fn numbers(env: &Env, array: &JLongArray) -> Result<Vec<i64>> {
    let mut numbers = vec![0; array.len(env)?];
    array.get_region(env, 0, &mut numbers)?;
    Ok(numbers)
}

fn server_array<'a>(env: &mut Env<'a>, servers: HashSet<usize>) -> Result<JIntArray<'a>> {
    let servers = servers.into_iter().map(i32::try_from).collect::<Result<Vec<_>, _>>()?;
    let array = env.new_int_array(servers.len())?;
    array.set_region(env, 0, &servers)?;
    Ok(array)
}

#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_open")]
extern "system" fn open(
    env: EnvUnowned,
    _: JObject,
    pool_file: JString,
    group: JString,
    keep_ms: i64,
    read_ms: i64,
    write_ms: i64,
) -> i64 {
    static NEXT_ID: AtomicI64 = AtomicI64::new(1);
    run(env, |env| {
        let session = Session::new(Settings {
            pool_file: pool_file.try_to_string(env)?,
            group: group.try_to_string(env)?,
            keep: Duration::from_millis(keep_ms.try_into()?),
            read_timeout: Duration::from_millis(read_ms.try_into()?),
            write_timeout: Duration::from_millis(write_ms.try_into()?),
        });
        let id = NEXT_ID.fetch_add(1, Relaxed);
        SESSIONS.lock().unwrap().insert(id, Arc::new(session));
        Ok(id)
    })
}

#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_join")]
extern "system" fn join(env: EnvUnowned, _: JObject, id: i64) {
    run(env, |_| session(id)?.join())
}

/// Gives the parcel's reference, followed by its server as a big-endian `int`.
#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_put")]
extern "system" fn put<'a>(
    env: EnvUnowned<'a>,
    _: JObject,
    id: i64,
    shuffle: i32,
    task: i64,
    path: JString,
    index: JByteArray,
) -> JByteArray<'a> {
    run(env, |env| {
        let (path, index) = (path.try_to_string(env)?, env.convert_byte_array(index)?);
        let parcel = session(id)?.put(shuffle.into(), task, &path, &index)?;
        let server = i32::try_from(parcel.server())?.to_be_bytes();
        Ok(env.byte_array_from_slice(&[&parcel.to_bytes()[..], &server].concat())?)
    })
}

/// `ranges` has an offset and a length for each parcel. If any read fails, the result is null, and
/// `errors` has the reason for one range of each server that failed.
#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_read")]
extern "system" fn read<'a>(
    env: EnvUnowned<'a>,
    _: JObject,
    id: i64,
    parcels: JByteArray,
    ranges: JLongArray,
    errors: JObjectArray<JString>,
) -> JByteArray<'a> {
    run(env, |env| {
        let numbers = numbers(env, &ranges)?;
        let ranges = references(env, &parcels)?.into_iter().zip(numbers.chunks(2));
        let ranges =
            ranges.map(|(parcel, at)| Range { parcel, offset: at[0], len: at[1] as usize });
        match session(id)?.read(&ranges.collect::<Vec<_>>()) {
            Ok(bytes) => Ok(env.byte_array_from_slice(&bytes)?),
            Err(failures) => {
                for (at, why) in failures.into_values() {
                    let why = env.new_string(why)?;
                    errors.set_element(env, at, why)?;
                }
                Ok(JByteArray::default())
            }
        }
    })
}

#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_free")]
extern "system" fn free(env: EnvUnowned, _: JObject, id: i64, parcels: JByteArray) {
    run(env, |env| session(id)?.free(&references(env, &parcels)?))
}

/// `dropped` has pairs of a shuffle and a task.
#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_sweep")]
extern "system" fn sweep(env: EnvUnowned, _: JObject, id: i64, dropped: JLongArray) {
    run(env, |env| {
        session(id)?.sweep(&numbers(env, &dropped)?.chunks(2).map(|at| (at[0], at[1])).collect())
    })
}

#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_answering")]
extern "system" fn answering<'a>(env: EnvUnowned<'a>, _: JObject, id: i64) -> JIntArray<'a> {
    run(env, |env| server_array(env, session(id)?.answering()))
}

/// The result is null if every server that has failed a read answers again.
#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_answeringDespiteFailure")]
extern "system" fn despite_failure<'a>(env: EnvUnowned<'a>, _: JObject, id: i64) -> JIntArray<'a> {
    run(env, |env| match session(id)?.answering_despite_failure() {
        Some(servers) => server_array(env, servers),
        None => Ok(JIntArray::default()),
    })
}

#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_closeGroup")]
extern "system" fn close_group(env: EnvUnowned, _: JObject, id: i64) {
    run(env, |_| session(id)?.close_group())
}

/// The client closes when the last call that uses it has returned.
#[unsafe(export_name = "Java_org_apache_spark_shuffle_keelring_Native_close")]
extern "system" fn close(env: EnvUnowned, _: JObject, id: i64) {
    let session = SESSIONS.lock().unwrap().remove(&id);
    run(env, |_| {
        drop(session);
        Ok(())
    })
}
