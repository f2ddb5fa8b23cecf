# F105: `tag` refuses some link types, writes frames that `verify` calls damaged, aborts, and leaves or destroys files

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs. It also
suspected, from reading, that a failed `tag` deletes an earlier `--out`, and that a dangling link lets two outputs be
one file.

**How it showed.** Link types 14 and 290 were refused. A frame over 256 KiB could not be read back. A pipe with no
temporary folder aborted. Ctrl-C left three half-written files and the pipe's copy.

**Cause.** libpcap writes only the link types that it knows, and reads no longer frames. Outputs were written in place,
and removed by a destructor.

**Fix.** The pcap headers are written directly, and long frames go to pcapng. Outputs and the pipe's copy are files with
no name (`io::DraftFile`, `O_TMPFILE`), and outputs are renamed into place once all are whole. That needs no signal
handler, and covers SIGKILL. Paths are compared after following dangling links.

**Test.** In `Tag`: `AnyLinkTypeAndAnyLengthOfFrameCanBeVerified`, `AnErrorLeavesEarlierOutputsWhole`,
`ADanglingLinkDoesNotMakeTwoOutputsOne`. In `BadInput`: `APipeWithNoTemporaryFolderIsAnError`,
`ASignalLeavesNoOutputOfTag`.

**Cost.** An output's folder must be writable, and needs room for the old file and the new. On NFS and FAT a signal can
leave a hidden draft; that path has no test. The three renames are not one step.
