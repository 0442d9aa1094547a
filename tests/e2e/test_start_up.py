"""What a node makes of its directory and its fleet as it starts."""


def test_a_directory_that_is_moved_behind_a_symlink_serves_on(lab, primary):
    version = primary.put({b"k": b"1"})
    for disk in "second", "third":
        primary.stop()
        moved = primary.directory.resolve().rename(lab.directory / disk)
        primary.directory.unlink(missing_ok=True)
        primary.directory.symlink_to(moved)
        primary.start()
        version += 1
        assert primary.put({b"k": disk}) == version
