//! The simulated network, clocks and process life cycle.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use buttonwood_runtime::simulation::{
    Failure, MachineId, ProcessStatus, SimulatedDisk, Simulation, SimulationSettings,
};
use buttonwood_runtime::{FileSystem, Host};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const SERVER_ADDRESS: &str = "server:7000";

type Log<T> = Arc<Mutex<Vec<T>>>;

fn build_simulation(seed: u64) -> Simulation {
    Simulation::new(seed, SimulationSettings::default())
}

/// Adds a machine whose program appends to the returned log.
fn add_logging_machine<T: 'static, F: Future<Output = ()> + Send + 'static>(
    simulation: &mut Simulation,
    program: impl Fn(Host, Log<T>) -> F + 'static,
) -> (MachineId, Log<T>) {
    let log = Log::default();
    let shared_log = log.clone();
    (simulation.add_machine("machine", move |host| program(host, shared_log.clone())), log)
}

fn take_entries<T>(log: &Log<T>) -> Vec<T> {
    std::mem::take(&mut log.lock().unwrap())
}

/// Stores each received number durably in a file of that name, and then echoes it.
async fn run_server(host: Host, received: Log<u64>) {
    let listener = host.listen(SERVER_ADDRESS).await.unwrap();
    loop {
        let (mut socket, _) = listener.accept().await;
        let (host, received) = (host.clone(), received.clone());
        tokio::spawn(async move {
            while let Ok(number) = socket.read_u64().await {
                received.lock().unwrap().push(number);
                let (files, name) = (host.get_file_system().clone(), number.to_string());
                let store = move || files.write_file_atomically(name.as_ref(), b"stored").unwrap();
                host.run_blocking(store).await;
                if socket.write_u64(number).await.is_err() {
                    return;
                }
            }
        });
    }
}

/// Sends a number every 100 ms on one connection, and logs each echo or error.
async fn run_client(host: Host, replies: Log<Result<u64, ErrorKind>>) {
    loop {
        let session = async {
            let mut socket = host.connect(SERVER_ADDRESS).await?;
            loop {
                let number = tokio::select! {
                    () = async {} => host.get_random_u64(),
                    () = async {} => host.get_unix_time_ms(),
                };
                socket.write_u64(number).await?;
                let reply = timeout(5 * SECOND, socket.read_u64()).await??;
                replies.lock().unwrap().push(Ok(reply));
                sleep(SECOND / 10).await;
            }
        };
        let result: std::io::Result<()> = session.await;
        replies.lock().unwrap().push(Err(result.unwrap_err().kind()));
        sleep(SECOND / 10).await;
    }
}

fn take_errors(replies: &Log<Result<u64, ErrorKind>>) -> Vec<ErrorKind> {
    let mut errors: Vec<_> = take_entries(replies).into_iter().filter_map(Result::err).collect();
    errors.dedup();
    errors
}

/// Returns the trace hash, every client's replies and the server's disk after random faults.
fn run_with_random_faults(seed: u64) -> (u64, Vec<Result<u64, ErrorKind>>, SimulatedDisk) {
    let mut simulation = build_simulation(seed);
    let (server, _) = add_logging_machine(&mut simulation, run_server);
    let clients = [(); 3].map(|()| add_logging_machine(&mut simulation, run_client));
    for _ in 0..40 {
        let client = clients[simulation.draw_random(0..=2) as usize].0;
        let machine = [server, client][simulation.draw_random(0..=1) as usize];
        let operation_count = simulation.draw_random(0..=10);
        match simulation.draw_random(0..=8) {
            0 => simulation.fail_machine(machine, Failure::PowerLoss),
            1 => simulation.schedule_failure(server, Failure::PowerLoss, operation_count),
            2 => simulation.block_links(&[machine], &[server, client]),
            3 => simulation.reset_connections(machine),
            4 => simulation.set_paused(machine, operation_count < 5),
            5 => simulation.heal_network(),
            _ => simulation.restart_process(machine),
        }
        let duration_ms = simulation.draw_random(1..=400);
        simulation.run_for(Duration::from_millis(duration_ms));
    }
    simulation.fail_machine(server, Failure::PowerLoss);
    let replies = clients.iter().flat_map(|(_, replies)| take_entries(replies)).collect();
    (simulation.get_trace_hash(), replies, simulation.get_disk(server).clone())
}

#[test]
fn same_seed_gives_the_same_trace_and_another_seed_does_not() {
    let mut previous_hash = 0;
    for seed in 0..20 {
        let (hash, replies, disk) = run_with_random_faults(seed);
        let repeat = std::thread::spawn(move || run_with_random_faults(seed)).join().unwrap();
        assert_eq!((hash, replies), (repeat.0, repeat.1), "seed={seed}");
        let root = Path::new("/");
        assert_eq!(disk.list_files(root).unwrap(), repeat.2.list_files(root).unwrap());
        assert_ne!(std::mem::replace(&mut previous_hash, hash), hash);
    }
}

#[test]
fn reply_after_a_sync_is_never_sent_for_a_lost_write() {
    let mut reply_count = 0;
    for seed in 0..40 {
        let (_, replies, disk) = run_with_random_faults(seed);
        for number in replies.into_iter().flatten() {
            let contents = disk.read_file(number.to_string().as_ref()).unwrap();
            assert_eq!(contents.as_deref(), Some(&b"stored"[..]), "seed={seed}");
            reply_count += 1;
        }
    }
    assert!(reply_count > 100, "reply_count={reply_count}");
}

#[test]
fn one_way_partition_holds_one_direction_until_it_heals() {
    let mut simulation = build_simulation(1);
    let (server, received) = add_logging_machine(&mut simulation, run_server);
    let (client, replies) = add_logging_machine(&mut simulation, run_client);
    assert!(simulation.run_until(SECOND, |_| !take_entries(&replies).is_empty()));
    take_entries(&received);
    simulation.block_links(&[server], &[client]);
    simulation.run_for(SECOND);
    let [number] = take_entries(&received)[..] else { panic!("expected one request") };
    assert_eq!(take_entries(&replies), []);
    simulation.heal_network();
    simulation.run_for(SECOND / 20);
    assert_eq!(take_entries(&replies), [Ok(number)]);
}

#[test]
fn crash_closes_connections_and_power_loss_is_silent_until_restart() {
    let mut simulation = build_simulation(2);
    let (server, _) = add_logging_machine(&mut simulation, run_server);
    let (_, replies) = add_logging_machine(&mut simulation, run_client);
    simulation.run_for(SECOND);
    simulation.fail_machine(server, Failure::PowerLoss);
    simulation.run_for(SECOND);
    assert_eq!(take_errors(&replies), []);
    simulation.restart_process(server);
    simulation.run_for(SECOND);
    assert_eq!(take_errors(&replies), [ErrorKind::ConnectionReset]);
    simulation.fail_machine(server, Failure::ProcessCrash);
    simulation.run_for(SECOND);
    assert_eq!(take_errors(&replies), [ErrorKind::UnexpectedEof, ErrorKind::ConnectionRefused]);
}

#[test]
fn transfer_larger_than_the_window_arrives_intact() {
    let build_payload = || (0..1_000_000u32).flat_map(u32::to_le_bytes).collect::<Vec<_>>();
    let mut simulation = build_simulation(3);
    let (server, received) = add_logging_machine(&mut simulation, |host, received| async move {
        let mut socket = host.listen(SERVER_ADDRESS).await.unwrap().accept().await.0;
        let mut bytes = Vec::new();
        socket.read_to_end(&mut bytes).await.unwrap();
        *received.lock().unwrap() = bytes;
    });
    simulation.add_machine("client", move |host| async move {
        host.connect(SERVER_ADDRESS).await.unwrap().write_all(&build_payload()).await.unwrap();
    });
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_status(server), ProcessStatus::Exited);
    assert!(take_entries(&received) == build_payload());
}

#[test]
fn clocks_advance_during_a_pause_and_only_the_wall_clock_is_offset() {
    let mut simulation = build_simulation(4);
    let (machine, times) = add_logging_machine(&mut simulation, |host, times| async move {
        let (start, start_ms) = (Instant::now(), host.get_unix_time_ms());
        for _ in 0..2 {
            sleep(SECOND).await;
            let wall_clock_ms = host.get_unix_time_ms() - start_ms;
            times.lock().unwrap().push((start.elapsed().as_millis(), wall_clock_ms));
        }
    });
    simulation.run_for(SECOND * 3 / 2);
    simulation.set_paused(machine, true);
    simulation.run_for(10 * SECOND);
    simulation.set_clock_offset_ms(machine, -500);
    simulation.set_paused(machine, false);
    simulation.run_for(SECOND);
    assert_eq!(take_entries(&times), [(1_000, 1_000), (11_500, 11_000)]);
}

async fn panic_in_background(host: Host) {
    host.run_blocking(|| panic!("injected panic")).await
}

#[test]
#[should_panic(expected = "seed=5")]
fn panic_in_any_task_fails_the_simulation_with_its_seed() {
    let mut simulation = build_simulation(5);
    simulation.add_machine("node", panic_in_background);
    simulation.run_for(SECOND);
}

#[test]
fn allowed_panic_stops_only_its_process() {
    let mut simulation = build_simulation(6);
    let machine = simulation.add_machine("node", panic_in_background);
    simulation.allow_panics(machine, Some("injected panic"));
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_status(machine), ProcessStatus::Panicked);
}
