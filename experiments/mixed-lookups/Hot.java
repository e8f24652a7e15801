import java.io.*;import java.net.*;import java.nio.file.*;import java.util.*;

/**
 * Times LOOKUPs of 100 keys on some serving nodes in turns of 150 ms: java Hot PORT:PID:TOKEN... The table big/t has the ids
 * 1000000000 + 7 * i for i under 3 million, and EUR as its last cell. It checks only that each key has a row.
 */
public class Hot {
  public static void main(String[] a) throws Exception {
    Random r=new Random(1); int C=Integer.getInteger("c",24), K=Integer.getInteger("k",100);
    byte[][] cmds=new byte[20000][];
    for(int i=0;i<cmds.length;i++){List<String> w=new ArrayList<>(List.of("LOOKUP","big/t","0")); while(w.size()<3+K) w.add(""+(1000000000L+7L*r.nextInt(3000000))); cmds[i]=Rig.command(w);}
    int S=a.length; Socket[][] s=new Socket[S][C]; String[] pid=new String[S]; List<List<Double>> t=new ArrayList<>();
    for(int x=0;x<S;x++){String[] p=a[x].split(":"); pid[x]=p[1]; t.add(new ArrayList<>());
      for(int c=0;c<C;c++){s[x][c]=new Socket("127.0.0.1",Integer.parseInt(p[0])); s[x][c].setTcpNoDelay(true); s[x][c].getOutputStream().write(Rig.command(List.of("AUTH",p[2]))); s[x][c].getInputStream().readNBytes(5);}}
    byte[] buf=new byte[1<<16]; int n=0, R=Integer.getInteger("r",61);
    for(int round=-30;round<R;round++) for(int x=0;x<S;x++){ double b=cpu(pid[x]); int got=0;
      for(long end=System.nanoTime()+150_000_000L;System.nanoTime()<end;){
        for(int c=0;c<C;c++) s[x][c].getOutputStream().write(cmds[n++%cmds.length]);
        for(int c=0;c<C;c++){int eur=0,len=0; while(eur<K){int m=s[x][c].getInputStream().read(buf,len,buf.length-len); if(buf[0]=='-')throw new Error(new String(buf,0,99)); for(int i=len;i<len+m;i++) if(buf[i]=='U')eur++; len+=m;} while(buf[len-1]!='\n'||buf[len-3]!='R') len+=s[x][c].getInputStream().read(buf,len,9); got++;}
      }
      if(round>=0)t.get(x).add((cpu(pid[x])-b)/got/K);}
    for(int x=0;x<S;x++){List<Double> q=new ArrayList<>(),o=new ArrayList<>(t.get(x)); for(int i=0;i<R;i++)q.add(o.get(i)/t.get(0).get(i)); Collections.sort(q);Collections.sort(o); System.out.printf("%s x%.3f (%.2f to %.2f) %.0f ns%n",a[x].substring(0,5),q.get(R/2),q.get(R/4),q.get(3*R/4),o.get(R/2));}
  }
  static double cpu(String pid) throws Exception{long sum=0; try(var l=Files.list(Path.of("/proc/"+pid+"/task"))){for(Path p:l.toList())try{ if(!Files.readString(p.resolve("comm")).startsWith("C2")) sum+=Long.parseLong(Files.readString(p.resolve("schedstat")).split(" ")[0]);}catch(IOException e){}} return sum;}
}
