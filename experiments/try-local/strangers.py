"""Events that name many tenants which don't exist, while another client follows a table and calls keepLocal."""
from rig import *
import sys
url = 'http://127.0.0.1:%d' % PORT; a = tenant('by'); tok = token()['token']; replace(a + '/t', 'k,v\na,1\n'); r = Reader(url, tok, 'by'); ok(r.ask('keep', a))
open(S + '/events', 'w').writelines('{"tenant":"x%s%d","host":"web"}\n' % (RUN, i) for i in range(int(sys.argv[1])))
p = subprocess.Popen([os.environ['A'], 'enrich', 'h=host', 'n:h=other', '--url', url], stdin=open(S + '/events'), stdout=open(S + '/enriched', 'w'), env=dict(os.environ, ALMANAC_TOKEN=tok)); s = time.time(); n = 0
while p.poll() is None and time.time() - s < 40:
    n += 1; print(round(time.time() - s), 'lines', open(S + '/enriched').read().count('\n'), 'other', r.get(a + '/t', 'a'), 'keepLocal', r.ask('keep', tenant('n%d' % n))); time.sleep(2)
print('exit', p.poll(), round(time.time() - s), 'lines', open(S + '/enriched').read().count('\n')); p.kill(); r.close()
