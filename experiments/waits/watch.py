"""Logs this machine's cores and link ten times a second, and echoes bytes. Given hosts, it also times their echoes."""
import socket, sys, threading, time
def echo(link):
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := link.recv(64):
        link.send(data)
def serve():
    server = socket.create_server(('0.0.0.0', 7390))
    while True:
        threading.Thread(target=echo, args=[server.accept()[0]], daemon=True).start()
def ask(host):
    time.sleep(15)
    link = socket.create_connection((host, 7390))
    with open(f'{sys.argv[1]}/echo-{host}', 'w', buffering=1) as log:
        while True:
            start = time.time()
            link.send(b'x')
            link.recv(1)
            log.write(f'{start:.2f} {(time.time() - start) * 1000:.1f}\n')
            time.sleep(0.04)
threading.Thread(target=serve, daemon=True).start()
for host in sys.argv[2:]:
    threading.Thread(target=ask, args=[host], daemon=True).start()
with open(sys.argv[1] + '/machine', 'w', buffering=1) as log:
    for _ in range(18000):
        cpu = open('/proc/stat').readline().split()[1:9]
        links = [line.replace(':', ' ').split() for line in open('/proc/net/dev').readlines()[2:]]
        print(f'{time.time():.2f}', *cpu, max(int(link[1]) for link in links), max(int(link[9]) for link in links), file=log)
        time.sleep(0.1)
