//! Running a command on a pseudo-terminal.

use std::fs::File;
use std::io::Read;
use std::process::Command;

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use super::{CommandExt, Outcome};

/// Runs `command` with a terminal as its stdin, stdout and stderr, and returns what the terminal showed.
pub fn run_on_terminal(mut command: Command) -> (Outcome, String) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let controller = openpt(flags).unwrap();
    unlockpt(&controller).unwrap();
    let open_terminal = || ioctl_tiocgptpeer(&controller, flags).unwrap();
    command
        .stdin(open_terminal())
        .stdout(open_terminal())
        .stderr(open_terminal());
    let reader = std::thread::spawn(move || {
        let mut bytes = Vec::new();
        // Reading fails with EIO once the terminal's last descriptor is closed.
        let _ = File::from(controller).read_to_end(&mut bytes);
        String::from_utf8_lossy(&bytes).into_owned()
    });
    let outcome = command.run();
    drop(command);
    (outcome, reader.join().unwrap())
}
