"""Odd input for `almanac enrich`, whose path is in $A."""
from rig import *
a = tenant('lines'); replace(a + '/h', 'k,v\nweb,1\n10.10,2\n10.1,3\ncaf\ufffd,lossy\ntrue,4\n1e3,5\n?,q\n'); env = dict(os.environ, ALMANAC_TOKEN=token()['token'])
CMD = [os.environ['A'], 'enrich', 'h=host', 'n:h=a.b', '--url', 'http://127.0.0.1:%d' % PORT]
def e(rest): return b'{"tenant":"%s",%s}' % (a.encode(), rest)
web = b'"host":"web"'
cases = [b'\xef\xbb\xbf' + e(web), e(web) + b'\r', b'text\r', b'', b'\r', b'\xef\xbb\xbf' + e(web), e(b'"host":10.10'), e(b'"host":1e3'), e(b'"host":true'), e(b'"host":null'), e(b'"host":["web"]'), e(b'"host":"caf\xe9"'), e(b'"host":"\\ud800"'),
    e(web + b',"x":"\xff\xfe"'), e(b'"a":{"b":"web"}'), e(b'"a.b":"web"'), e(b'"a":{"b":"web"},"a":{}'), e(b'"host":"x",' + web), e(web + b',"h_row":{"v":"forged"},"h_error":"old","h_stale":true'), e(web) + e(web), e(web) + b'\r' + e(web), b'[' + e(web) + b']',
    e(web + b',"x":' + b'[' * 2000 + b']' * 2000), e(web + b',"x":' + b'9' * 2000), e(web + b',"' + b'n' * 60000 + b'":1'), e(web + b',"x":NaN'), e(web + b',"x":"a\tb"'), e(web) + b'\0', e(web + b',"x":"' + b'y' * (40 << 20) + b'"'), e(b'"host":"' + b'y' * (30 << 20) + b'"')]
cases += [b'{"tenant":%s,"host":"web"}' % json.dumps(t).encode() for t in ['', '../' + a, a + '/h', '*', a + '\r\nPING', 'é', 'x' * 5000, a.upper(), 'nobody', 7, None, {}, '\ud800']]
p = subprocess.run(CMD, input=b'\n'.join(cases), capture_output=True, env=env); out = p.stdout.split(b'\n')
print(p.returncode, p.stderr, len(cases), len(out) - 1)
for i, o in zip(cases, out):
    keep = i.rstrip(b'\r')[:-1]
    print(i.replace(a.encode(), b'T')[:75], '=>', 'same' if i == o else o[len(keep):][:150] if o.startswith(keep) else 'CHANGED')
p = subprocess.run(CMD, input=e(web) + b'\n' + b'y' * (70 << 20) + b'\n' + e(web) + b'\n', capture_output=True, env=env); print('70 MiB', p.returncode, p.stderr, p.stdout.count(b'\n'))
p = subprocess.run(CMD, input=(e(web) + b'\n').decode().encode('utf-16'), capture_output=True, env=env); print('utf-16', p.returncode, p.stderr, p.stdout[-20:])
for tail in ('| head -1 >/dev/null; echo ${PIPESTATUS[1]}', '>/dev/full; echo $?'):
    print(tail, subprocess.run(['bash', '-c', 'yes "$0" | "$@" ' + tail, e(web), *CMD], capture_output=True, env=env, timeout=60).__dict__ | {'args': 0})
