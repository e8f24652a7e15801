"""farther.py FOLDER MS MBIT LOSS. A remote zone behind a worse link, with TLS: its start, a replace, edits, and the end of a cut."""
from common import *
import ssl
http.client.HTTPConnection, plain = (lambda host, **k: https(host, **k)), http.client.HTTPConnection
class https(plain):
    def connect(self):
        plain.connect(self); self.sock = ssl.create_default_context(cafile=r.dir + '/cluster/tls/ca.pem').wrap_socket(self.sock, server_hostname=self.host)
r, H, F = Rig(sys.argv[1]), 'zh3', 'zf3'
def shown(version):
    start = time.time()
    while time.time() < start + 40 and not all(r.call(n, 'GET', T + f'hot/row?key=k1&min_version={version}')[0] == 200 for n in far): pass
    return time.time() - start
def edit(): return r.call(core, 'PUT', T + 'hot/rows/k1', {'value': 'x'})[1]['version']
try:
    r.network([H, F], {(H, F): float(sys.argv[2])}, mbit=float(sys.argv[3])); r.link(H, F, loss=float(sys.argv[4]), queue=200)
    r.cluster([(H, 'pointer,store,commit,build,serve@home')] + [(F, 'serve@far')] * 2, remote_zones='far', tls='true')
    start = time.time(); log('ready:', r.ready(seconds=60), round(time.time() - start), 's'); core, far = r.having('commit')[0], r.having('serve', F)
    r.call(core, 'PUT', '/v1/tenants/acme', {})
    r.replace('hot', 20000, core); shown(1); verdict(r, core)
    log('edits show in', spread(shown(edit()) for _ in range(20)))
    replace(r, 'replace', 'big', 2000000, core, live_on=far); verdict(r, core)
    r.cut(F); time.sleep(10); version = edit(); r.link(H, F, loss=float(sys.argv[4])); log('caught up after a cut in %.1f s' % shown(version)); time.sleep(3); verdict(r, core)
finally:
    if os.environ.get('KEEP_LOGS'): sh('sh', '-c', f'cp {r.dir}/*.out {os.environ["KEEP_LOGS"]}')
    r.down()
