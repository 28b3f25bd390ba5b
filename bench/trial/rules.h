#define FAIR(c,s) mx(s,(c)+(s-(c))*K[26]*lim*lim/(m*m+.01))
#define SET(g,...) {SG=g;float k[]={__VA_ARGS__};memcpy(K,k,sizeof k);return sizeof k/4;}
// K0 is the least share, and K1 and K2 the largest at a player and at a source.
int init(){if(RULE==0)SET("----ll-------m----ll---mmll",.125,4,4,30,.5,1,8,10,.1,.001,1.2,.001,.7,.7,1.17,2.5,.36,0,0,0,1.5,0,.5,1.4,.5,1,0)
 SET("---lsllslmlllmll",.125,4,4,5,.98,.2,.12,1,1.2,2.5,.15,.7,.5,.5,1.3,.05)}
// The least common wait at which those who are here can finish: the bound's own cut condition.
float cutT(L*l,float t,float slack){P*p=l->p;float lo=0,hi=l->W*4+20;F(z,9){float T=(lo+hi)/2;int ok=1;
 for(int h=1;h<=6&&ok;h++){float H=T*h/6,x=0;F(i,l->n)if(s[i].on==1){float m=1-s[i].done,D=s[i].solo?1/s[i].solo:mx(s[i].best,K[9]/T),d=p[i].role<2?1e9:m>0?mx(mx(T,slack*s[i].solo)-(t-p[i].a),m/D):s[i].at-t;
  if(t<p[i].turns)x+=(p[i].role<2?.91*p[i].up:t-p[i].a<3?mx(s[i].ub,K[12]/T):s[i].ub)*cl(d+p[i].linger,0,H);x-=mx(0,m-D*mx(0,d-H));}ok=x>=0;}
 if(ok)hi=T;else lo=T;}return hi;}
void rule(L*l,float t,float dt){int n=l->n;P*p=l->p;float v[N];
 if(RULE==0){
  F(i,n)if(HUNGRY(i)){S*a=s+i;float w=t-p[i].a,d=a->done;a->solo=a->full&&t-a->fullat<3+dt?1/(.91*p[i].down):0;a->wait=0;a->raw=powf(22./cl(a->deg,6,70),K[11]);
   if(d<=0||w<.8+l->iv*.5||a->sent/(d+.01)>K[15]&&d<.75&&p[i].linger>.36*a->ref)continue;
   float fs=a->src/d,lv=K[5]+(K[6]-K[5])*fs*fs+K[9]*mx(0,1-a->ub*a->ref/K[10]),st=mn(1,p[i].linger*d/w/K[16]),la=lv+(K[7]-lv)*st*st*st,su=K[4]+(la-K[4])*powf(d,K[22]);
   a->wait=(w+mx((a->ref>0?w/d*powf(a->ref*d/w,mn(K[17],1)):w/d)*(1-d)/su,(1-d)/a->best))*powf(18/cl(a->deg-5,4,18),K[8]);a->wait/=1+K[21]*cl(a->ub*a->ref-1,0,1)*(1-st*st)*d*d;a->bid=d<mn(K[18]*mn(1,a->ub*a->ref+.3)+K[19]*a->ub*w,.8)?K[20]:0;if(a->ref>0)a->wait=mn(a->wait,2*mx(a->ref,a->solo));}
  F(i,n)if(s[i].on==1){S*h[N];int m=0,lim=0;F(k,s[i].deg){int j=e[s[i].e[k]].to;if(HUNGRY(j)&&s[j].wait>0)h[m++]=s+j,lim+=s[j].wait<K[23]*s[j].solo;}
   float sl=1,co=1,st=1;if(m){sl=mn(K[14],K[12]+K[13]*powf(1.*lim/m,K[25]));F(k,m)v[k]=h[k]->wait;s[i].ref=quant(v,m,.5);F(k,m)v[k]=h[k]->wait<h[k]->solo*sl?0:h[k]->wait;co=quant(v,m,K[24])+1e-3;F(k,m)v[k]=h[k]->wait/FAIR(co,h[k]->solo*sl);st=quant(v,m,.5);}
   F(k,s[i].deg){E*x=e+s[i].e[k];S*b=s+x->to;x->w=b->wait>0&&b->done<1?cl(b->raw*powf(mn(2,b->wait/FAIR(co,b->solo*sl)/st),mn(K[3],60)),mx(K[0],b->bid),K[p[i].role<2?2:1]):K[1];}}
  return;}
 // Urgency is the part of its best rate that a player needs, to finish at the common wait T.
 // 1: T is told. 2: T is from the cut condition. 3: T is from the mean rate of all. 4: of its neighbours.
 static float G;if(t==0)G=0;int lim=0,c=0;float sw=0,sm=0,sr=1e-9,cn=1e-9;
 F(i,n)if(HUNGRY(i)){S*a=s+i;a->solo=a->full?1/(.91*p[i].down):0;a->sr+=(a->rate-a->sr)*mn(1,dt/(.05*(t-p[i].a)+.3));c++,lim+=a->solo*1.15>G;if(a->done>0&&(a->solo<G*1.3||!G))cn++,sw+=t-p[i].a,sm+=1-a->done,sr+=a->sr;}
 float slack=K[4]+K[5]*lim*lim/(c+.01)/(c+.01);
 G=K[7]*(RULE==1?l->W*1.27:RULE==2?cutT(l,t,slack):.9*(sw/cn+sm/sr));
 F(i,n)if(HUNGRY(i)){S*a=s+i;float T=G+.01;
  if(RULE==4){float sw=0,sm=0,sr=1e-9,cn=1e-9;int k=0;F(z,a->deg){int j=e[a->e[z]].to;S*b=s+j;if(HUNGRY(j)&&b->done>0){v[k++]=b->T;if(b->solo<G*1.3)cn++,sw+=t-p[j].a,sm+=1-b->done,sr+=b->sr;}}a->T=K[7]*.9*(sw/cn+sm/sr);T=(k?quant(v,k,.5):0)+.01;}
  float w=t-p[i].a,m=1-a->done,links=cl(a->deg/22.,.3,3),d=mx(T,slack*a->solo),rest=m*mx(a->solo,T/K[9]/powf(links,K[11]));
  a->wait=mn(3,(rest+K[15]*d*.1)/mx(d-w+K[15]*d,1e-3));a->raw=powf(links,-K[14]);
  a->bid=a->done<mn(K[10]*mn(1,a->ub*T+.3)+K[6]*a->ub*w,.9)?K[8]:0;}
 F(i,n)if(s[i].on==1){int m=0;F(k,s[i].deg){int j=e[s[i].e[k]].to;if(HUNGRY(j))v[m++]=s[j].wait;}float u=m?quant(v,m,.5):1;
  F(k,s[i].deg){E*x=e+s[i].e[k];S*b=s+x->to;x->w=b->done<1?cl(mx(b->bid,b->raw*powf(mn(b->wait/u,9),mn(K[3],30))),K[0],K[p[i].role<2?2:1]):1;}}
}
