"""An RTMP show with three renditions: 360p at 6 Mbit/s, 180p at 0.31 Mbit/s, and audio at 0.1 Mbit/s."""
import subprocess

from client_harness import wait_until

ENCODE_COMMAND = ("ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=30,noise=alls=30:allf=t -f lavfi -i sine -t 20 "
                  "-c:v libx264 -preset ultrafast -g 60 -b:v 6M -maxrate 6M -bufsize 3M -c:a aac -b:a 96k")


def start_show(cluster, saved_count):
    """Return the channel and its publisher, once `saved_count` segments are saved."""
    source = cluster.directory / "source.flv"
    subprocess.run([*ENCODE_COMMAND.split(), source], check=True, stdin=subprocess.DEVNULL)
    channel, identity = cluster.create_channel()
    publisher, url = cluster.start_rtmp_publisher(identity, "--renditions", "180p")
    cluster.spawn_process("ffmpeg", "-re", "-stream_loop", "-1", "-i", source, "-c", "copy", "-f", "flv", url)
    wait_until(lambda: len(publisher.read_events("saved")) >= saved_count, saved_count + 30, f"{saved_count} saved segments")
    return channel, publisher
