//! An output that receives nothing unless the command succeeds.

use std::fs::{self, File, Permissions};
use std::io::{self, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::output_file::{OutputKind, check_content, check_replaceable, is_same_file};
use crate::shutdown::ShutdownSignal;

/// Collects data in a temporary file. Dropping it leaves the destination unchanged.
pub struct StagedOutput {
    file: NamedTempFile,
    destination: Destination,
    /// What may be replaced, or `None` if the caller holds its lock.
    kind: Option<OutputKind>,
}

enum Destination {
    /// A regular file, which is replaced atomically.
    File(PathBuf),
    /// A pipe or device, which must not be replaced.
    Device(PathBuf),
    StandardOutput,
}

impl StagedOutput {
    /// Stages a recording for `path`, where `-` is standard output.
    pub fn create(path: &Path) -> io::Result<Self> {
        Self::create_with_kind(path, OutputKind::Recording)
    }

    /// Like [`Self::create`], for output of any `kind`.
    pub fn create_with_kind(path: &Path, kind: OutputKind) -> io::Result<Self> {
        check_replaceable(path, kind)?;
        Self::stage_path(path, Some(kind))
    }

    /// Stages a new version of the file at `path`, which the caller has locked.
    pub fn create_for_locked(path: &Path) -> io::Result<Self> {
        check_content(path, OutputKind::Recording)?;
        Self::stage_path(path, None)
    }

    fn stage_path(path: &Path, kind: Option<OutputKind>) -> io::Result<Self> {
        let standard_output = File::from(io::stdout().as_fd().try_clone_to_owned()?).metadata()?;
        let destination = match fs::metadata(path) {
            _ if path == Path::new("-") => Destination::StandardOutput,
            Ok(metadata) if is_same_file(&metadata, &standard_output) => {
                Destination::StandardOutput
            }
            Ok(metadata) if metadata.is_dir() => return Err(io::ErrorKind::IsADirectory.into()),
            Ok(metadata) if metadata.is_file() => Destination::File(path.canonicalize()?),
            Ok(_) => Destination::Device(path.to_owned()),
            Err(_) => Destination::File(std::path::absolute(path)?),
        };
        let file = match &destination {
            Destination::File(path) => {
                let permissions = fs::metadata(path)
                    .map_or(Permissions::from_mode(0o666), |metadata| {
                        metadata.permissions()
                    });
                tempfile::Builder::new()
                    .prefix(".gust-")
                    .permissions(permissions)
                    .tempfile_in(path.parent().unwrap_or(path))?
            }
            _ => NamedTempFile::new()?,
        };
        Ok(Self {
            file,
            destination,
            kind,
        })
    }

    /// Makes a termination signal remove the temporary file and exit, for a command that blocks its runtime.
    pub fn remove_on_shutdown(self) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build()?;
        let mut shutdown = {
            let _guard = runtime.enter();
            ShutdownSignal::new()?
        };
        let path = self.file.path().to_owned();
        std::thread::spawn(move || {
            runtime.block_on(shutdown.recv());
            // A committed file no longer has this path.
            let _ = fs::remove_file(path);
            std::process::exit(1)
        });
        Ok(self)
    }

    /// Returns the temporary file.
    pub fn as_file(&self) -> &File {
        self.file.as_file()
    }

    /// Makes the data so far durable if the destination is a regular file, which shortens [`Self::commit`].
    pub fn sync_file(&self) -> io::Result<()> {
        match self.destination {
            Destination::File(_) => self.as_file().sync_data(),
            _ => Ok(()),
        }
    }

    /// Creates an unnamed file on the same file system.
    pub fn create_scratch_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(self.file.path().parent().unwrap_or(Path::new(".")))
    }

    /// Like [`Self::commit`], but `shutdown` ends the wait for the reader of a pipe.
    pub async fn commit_until_shutdown(self, shutdown: &mut ShutdownSignal) -> io::Result<()> {
        let is_pipe = !matches!(self.destination, Destination::File(_));
        if is_pipe {
            fs::remove_file(self.file.path())?;
        }
        tokio::select! {
            result = tokio::task::spawn_blocking(|| self.commit()) => result?,
            () = shutdown.recv(), if is_pipe => Err(io::ErrorKind::Interrupted.into()),
        }
    }

    /// Moves the data to the destination. A regular file is durable on return.
    pub fn commit(mut self) -> io::Result<()> {
        self.file.rewind()?;
        match self.destination {
            Destination::File(path) => {
                self.file.as_file().sync_all()?;
                // Another command may have created it since.
                (self.kind).map_or(Ok(()), |kind| check_replaceable(&path, kind))?;
                self.file.persist(&path)?;
                File::open(path.parent().unwrap_or(&path))?.sync_all()
            }
            Destination::Device(path) => {
                io::copy(&mut self.file, &mut File::create(path)?).map(drop)
            }
            Destination::StandardOutput => {
                io::copy(&mut self.file, &mut io::stdout())?;
                io::Write::flush(&mut io::stdout())
            }
        }
    }
}
