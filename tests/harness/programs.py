import subprocess


def run_program(*words, expect=0, timeout=300, **options):
    """Runs any program to its end, and returns what it wrote: standard output, then standard error."""
    done = subprocess.run([str(word) for word in words], capture_output=True, timeout=timeout, **options)
    output = (done.stdout + done.stderr).decode()
    assert done.returncode == expect, output
    return output
